apiVersion: v1
kind: ServiceAccount
metadata:
  name: keelson-reader
---
apiVersion: v1
kind: Service
metadata:
  name: keelson-readers
spec:
  selector: {app: keelson, role: reader}
  ports:
    - {name: https, port: 7401}
---
# Readers join by themselves, and one that has gone expires by itself.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: keelson-reader
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: keelson-reader}
  minReplicas: 3
  maxReplicas: 110
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: 60}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: keelson-reader
spec:
  selector:
    matchLabels: {app: keelson, role: reader}
  template:
    metadata:
      labels: {app: keelson, role: reader}
    spec:
      serviceAccountName: keelson-reader
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway # The readers of a lost zone start again in the others.
          labelSelector:
            matchLabels: {app: keelson, role: reader}
      containers:
        - name: keelson
          image: keelson
          env:
            - {name: KEELSON_ROLE, value: reader}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: KEELSON_ADVERTISE, value: "$(POD_IP):7401"} # With IPv6, "[$(POD_IP)]:7401".
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {cpu: "4", memory: 4Gi} # The node sizes its work by these.
      volumes:
        - name: data
          emptyDir: {}
        - name: credentials
          secret: {secretName: keelson-reader, defaultMode: 0440}
