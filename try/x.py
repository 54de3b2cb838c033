import sys,os,time,re,ctypes,struct,subprocess,collections,json,statistics as st
from pathlib import Path
sys.path.insert(0,'bench/stalls'); import stalls as s
K=os.environ['KNOBS']; plan=os.environ['PLAN'].split(','); rounds=int(os.environ['ROUNDS']); GROUP=int(os.environ.get('GROUP',10))
s.GAP_SECONDS=1.5
libc=ctypes.CDLL(None)
def attr(tid,nice,ms): libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,0,0,nice,0,ms*1000000,0,0),0)
def threads(pid):
    for t in Path(f'/proc/{pid}/task').iterdir():
        try: yield int(t.name),re.sub(r'[-# ]*\d+','',(t/'comm').read_text().strip()),[int(x) for x in (t/'schedstat').read_text().split()]
        except OSError: pass
def knobs(v):
    e=re.search(r'e(\d+)',v); h=re.search(r'h(\d+)',v)
    Path(K+'.n').write_text(f"{e[1] if e else 120} {int('O' in v)} {h[1] if h else 0} {int('X' in v)} {int('Y' in v)} 0 0 0"); os.rename(K+'.n',K)
knobs('e200')
start=s.Cluster.start
def pinned(self):
    start(self)
    if GROUP:
        for i,pid in enumerate(self.pids):
            g=i%(len(self.pids)//GROUP)
            for tid,_,_ in threads(pid):
                try: os.sched_setaffinity(tid,range(8*g,8*g+8))
                except OSError: pass
        os.sched_setaffinity(0,range(24,32))
s.Cluster.start=pinned
disturb=s.disturb; n=0; use=collections.defaultdict(lambda:collections.defaultdict(list)); names=[]; series=[]
def mine(name,seconds,c,w,dice):
    global n
    v=plan[n%len(plan)] if n<len(plan)*rounds else 'prof'; n+=1; names.append(v); knobs(v)
    role={c.pids[p-c.options.port]:r[0] for p,r in s.roles(w)[0].items()}
    for pid in c.pids:
        base=os.getpriority(0,pid)
        for tid,k,_ in threads(pid):
            if k=='worker' and role[pid]!='o': attr(tid,base+3,4 if 'S' in v else 24)
            if 'Compiler' in k: attr(tid,*((base+10,24) if 'C' in v else (base+3,24) if 'D' in v else (base,0)))
    def snap(): return {(pid,tid,k):x for pid in c.pids for tid,k,x in threads(pid)}
    who=[[p for p in c.pids if role[p]==r][-1] for r in 'of']
    def prof(p,a): subprocess.run([os.environ['JAVA_HOME']+'/bin/jcmd',str(p),'JVMTI.agent_load',os.path.abspath('try/libasyncProfiler.so'),f'"{a}"'],capture_output=True)
    if 0:
        for p in who: prof(p,'start,event=ctimer,interval=1ms,threads')
    time.sleep(.5); a=snap(); t=time.time(); ph=disturb(name,seconds,c,w,dice); b=snap(); t=time.time()-t
    if 0:
        for p in who: prof(p,f'stop,threads,collapsed,file={K}.{role[p]}')
    tot=collections.Counter()
    for key,x in b.items():
        y=a.get(key,[0,0,0]); r=role[key[0]]; m=sum(q==r for q in role.values())*t
        tot[r+':'+key[2][:6]]+=(x[0]-y[0])/1e6/m; tot[r+':all']+=(x[0]-y[0])/1e6/m
        if key[2] in('hub','worker'): tot[r+':q'+key[2][:3]]+=(x[1]-y[1])/1e6/m; tot[r+':n'+key[2][:3]]+=(x[2]-y[2])/m
    for k,x in tot.items(): use[v][k].append(x)
    g=collections.Counter(); grp=lambda p:((c.options.port+c.pids.index(p))//2)%3
    for key,x in b.items():
        if role[key[0]]=='f':
            m=sum(role[p]=='f' and grp(p)==grp(key[0]) for p in c.pids)
            g[grp(key[0]),'Comp' in key[2]]+=(x[0]-a.get(key,[0])[0])/1e6/m/t
    series.append(g)
    return ph
s.disturb=mine
def table(rows):
    for v in plan:
        rs=[r for r,x in zip(rows,names) if x==v]
        f=lambda c,i:'/'.join('%.0f'%r[c][i] for r in rs)
        print(v,'all50',f('all_result',0),'99',f('all_result',1),'by50',f('bystander_result',0),'ack',f('all_ack',0))
        for r in 'of': print(' ',r,*('%s %.0f'%(k,st.mean(use[v][r+':'+k] or [0])) for k in('all','hub','worker','C Comp','qhub','qwor','nhub')))
    for i in range(3):
        for j in (False,True): print('flags',i,j,*('%.0f'%g[i,j] for g in series))
    print('rosters',[r['rosters'] for r in rows])
    if 0:
      for r in 'of': print(r,*('%s %.0f'%(k[2:],x[-1]) for k,x in sorted(use[plan[0]].items(),key=lambda i:-i[1][-1]) if k[0]==r and k[2] not in'qn' and x[-1]>2))
s.print_table=table
sys.argv+=['--phases',','.join(['quiet']*(len(plan)*rounds+1))]
sys.exit(s.main())
