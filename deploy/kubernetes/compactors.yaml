apiVersion: v1
kind: ServiceAccount
metadata:
  name: keelson-compactor
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: keelson-compactor
spec:
  replicas: 2
  selector:
    matchLabels: {app: keelson, role: compactor}
  template:
    metadata:
      labels: {app: keelson, role: compactor}
    spec:
      serviceAccountName: keelson-compactor
      containers:
        - name: keelson
          image: keelson
          env:
            - {name: KEELSON_ROLE, value: compactor}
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
          secret: {secretName: keelson-compactor, defaultMode: 0440}
