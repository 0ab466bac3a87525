# What the pods of every role share.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: any
spec:
  template:
    spec:
      # Service links would add KEELSON_* variables of their own.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: keelson
          args: [serve, --credentials=/etc/keelson/credentials]
          envFrom:
            - configMapRef: {name: keelson}
          env:
            # No service has this port, so a flood of clients cannot get a pod restarted.
            - {name: KEELSON_PROBE_LISTEN, value: ":7402"}
            # Kubernetes copies this label from the pod's node from 1.35 on. Without it the variable is empty.
            - name: KEELSON_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: https, containerPort: 7401}
            - {name: probes, containerPort: 7402}
          volumeMounts:
            - {name: data, mountPath: /var/lib/keelson}
            - {name: credentials, mountPath: /etc/keelson/credentials, readOnly: true}
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            periodSeconds: 2
          # A node that is only slow must not be restarted: the lead leaves it by itself.
          livenessProbe:
            httpGet: {path: /livez, port: probes}
            timeoutSeconds: 10
            failureThreshold: 12
          # Lets the services drop the pod before it stops listening.
          lifecycle:
            preStop:
              sleep: {seconds: 3}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
