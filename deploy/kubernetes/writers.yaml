apiVersion: v1
kind: ServiceAccount
metadata:
  name: keelson-writer
---
# Writers must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: keelson-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: keelson, role: writer}
  ports:
    - {name: https, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: keelson-writers
spec:
  selector: {app: keelson, role: writer}
  ports:
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelson-writers
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keelson, role: writer}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelson-writer
spec:
  # Before lowering this, remove the last writers with `keelson member remove`.
  replicas: 5
  serviceName: keelson-peers
  # No writer is ready until the others have started.
  podManagementPolicy: Parallel
  # A rolling update would ignore the budget, and could take the majority. Use ./roll-writers.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: keelson, role: writer}
  template:
    metadata:
      labels: {app: keelson, role: writer}
    spec:
      serviceAccountName: keelson-writer
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keelson, role: writer}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: keelson, role: writer}
      containers:
        - name: keelson
          image: keelson
          env:
            - {name: KEELSON_ROLE, value: writer}
            - name: KEELSON_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: KEELSON_ADVERTISE, value: "$(KEELSON_NAME).keelson-peers:7401"}
            - name: KEELSON_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
          # The node keeps its work within the cores that it requests. With no CPU limit, the kernel never stops its consensus.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
      volumes:
        - name: credentials
          secret: {secretName: keelson-writer, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
