import sys,collections,re
f,th=sys.argv[1:3]; c=collections.Counter(); tot=0
for l in open(f):
    s,n=l.rsplit(' ',1); fr=s.split(';')
    if th in fr[0]:
        tot+=int(n)
        for x in {re.sub(r'_\[.\]$','',x.split('/')[-1]) for x in fr[1:] if 'Lambda' not in x and 'lambda' not in x and (x.startswith('dev/') or '/' not in x or x.endswith(('writeAndFlush','epollInReady','Wait')))}: c[x]+=int(n)
print(th,tot,' '.join('%s %.0f'%(k[-34:],100*v/tot) for k,v in c.most_common(75))[:1950])
