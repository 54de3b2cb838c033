# Four nodes on four machines, so that writes go on while one restarts. docs/operations/deploy.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: dunlin-nodes
spec:
  clusterIP: None
  # No node is ready until the nodes have found each other.
  publishNotReadyAddresses: true
  selector: { app: dunlin }
  ports: [{ name: dunlin, port: 6432 }]
---
apiVersion: v1
kind: Service
metadata:
  name: dunlin
spec:
  selector: { app: dunlin }
  ports: [{ name: dunlin, port: 6432 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: dunlin
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: dunlin }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: dunlin
spec:
  serviceName: dunlin-nodes
  replicas: 4
  # The founders wait for each other.
  podManagementPolicy: Parallel
  # A node is ready before its replicas are complete. Allow longer for much data.
  minReadySeconds: 120
  selector:
    matchLabels: { app: dunlin }
  template:
    metadata:
      labels: { app: dunlin }
    spec:
      # A stop hands the node's shards over, which takes up to 60 s.
      terminationGracePeriodSeconds: 75
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          # Dunlin takes each pod for a machine when it places a shard's three replicas.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: dunlin }
      initContainers:
        # The group may read a mounted secret, and a node refuses such a key.
        - name: credentials
          image: dunlin:0.9.0
          command: [install, -m, "600", /secret/ca.crt, /secret/ca.key, /secret/admin.scram, /etc/dunlin]
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: credentials, mountPath: /etc/dunlin }
      containers:
        - name: dunlin
          image: dunlin:0.9.0
          args:
            - node
            - --dir=/var/lib/dunlin/data
            - --credentials=/etc/dunlin
            - --listen=0.0.0.0:6432
            - --advertise=$(POD).$(DOMAIN):6432
            - --join=dunlin-0.$(DOMAIN):6432,dunlin-1.$(DOMAIN):6432,dunlin-2.$(DOMAIN):6432
            - --tls-name=dunlin,dunlin.$(NAMESPACE).svc
            - --cores=4
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: DOMAIN, value: dunlin-nodes.$(NAMESPACE).svc }
            # A pod comes back with another IP address, and Java would remember the old one for 30 s.
            - { name: DUNLIN_JAVA_OPTIONS, value: -XX:+AlwaysPreTouch -Dsun.net.inetaddr.ttl=2 }
          ports: [{ name: dunlin, containerPort: 6432 }]
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # A node answers nothing until it has found its cluster and opened its folder.
          startupProbe:
            httpGet: { path: /healthz, port: dunlin }
            periodSeconds: 5
            failureThreshold: 720
          livenessProbe:
            httpGet: { path: /healthz, port: dunlin }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: "/readyz?for=reads", port: dunlin }
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/dunlin }
            - { name: credentials, mountPath: /etc/dunlin, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: secret, secret: { secretName: dunlin } }
        - { name: credentials, emptyDir: { medium: Memory } }
        - { name: tmp, emptyDir: {} }
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
