# Three Trefoil nodes, for Kubernetes 1.32 or later. docs/operating.md has the steps, which begin with init.yaml.

# The nodes find one another by these names before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: trefoil-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: trefoil}
  ports:
    - {name: peers, port: 5435}
---
apiVersion: v1
kind: Service
metadata:
  name: trefoil
spec:
  selector: {app: trefoil}
  ports:
    - {name: postgres, port: 5432}
    - {name: http, port: 5433}
    - {name: flight, port: 5434}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: trefoil
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: trefoil}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: trefoil
spec:
  serviceName: trefoil-nodes
  replicas: 3
  # A pod's number is its node's id.
  ordinals: {start: 1}
  # No node is ready without the others.
  podManagementPolicy: Parallel
  # A node can be ready before the cluster can spare the next one. Only `trefoil status --wait` knows that.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: trefoil}
  template:
    metadata:
      labels: {app: trefoil}
    spec:
      # These would be variables that begin with TREFOIL_, as settings do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 999
        fsGroup: 999
        # Otherwise each start would open the data directory to the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: trefoil}
      containers:
        - name: trefoil
          image: trefoil
          args: [node]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: TREFOIL_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: TREFOIL_CLUSTER
              valueFrom:
                configMapKeyRef: {name: trefoil, key: cluster}
            - name: TREFOIL_THREADS
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            - {name: TREFOIL_LISTEN, value: 0.0.0.0}
            - {name: TREFOIL_ADVERTISE, value: $(POD).trefoil-nodes}
            - {name: TREFOIL_JOIN, value: "trefoil-1.trefoil-nodes:5435,trefoil-2.trefoil-nodes:5435,trefoil-3.trefoil-nodes:5435"}
            - {name: TREFOIL_TLS_DIR, value: /certs}
            - {name: TREFOIL_MARK_DIR, value: /marks}
          ports:
            - {name: postgres, containerPort: 5432}
            - {name: http, containerPort: 5433}
            - {name: flight, containerPort: 5434}
            - {name: peers, containerPort: 5435}
          # There is no liveness probe: a node that waits to be admitted serves no HTTP, and one that cannot go on exits.
          readinessProbe:
            httpGet: {path: /health, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "4", memory: 16Gi}
            # The node takes three quarters of this.
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trefoil}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: marks, mountPath: /marks}
      volumes:
        - name: certs
          secret: {secretName: trefoil-tls, defaultMode: 0440}
        # A tmpfs that outlives the container, so that a crash does not count as a reboot.
        - name: marks
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
