# Founds the cluster on the first node's volume. Apply this once, before cluster.yaml, and never again:
# on a volume that has been emptied it would found a second cluster.

# The StatefulSet takes this claim over, by its name. Give it the size and the class of the others.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-trefoil-1
  labels: {app: trefoil}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: trefoil-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 999
        fsGroup: 999
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: trefoil
          args: [init]
          env:
            - name: TREFOIL_CLUSTER
              valueFrom:
                configMapKeyRef: {name: trefoil, key: cluster}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trefoil}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-trefoil-1}
