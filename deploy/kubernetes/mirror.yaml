# The mirror runs in the second region, so it is no part of the kustomization. Set the image, the buckets and the regions, and then:
#   kubectl apply -n keelson -f deploy/kubernetes/mirror.yaml
apiVersion: v1
kind: ServiceAccount
metadata:
  name: keelson-mirror
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: keelson-mirror
data:
  # A named profile does not use the pod's role by itself, so this one names it again.
  config: |
    [profile primary]
    region = eu-north-1
    role_arn = arn:aws:iam::111122223333:role/keelson-mirror
    web_identity_token_file = /var/run/secrets/eks.amazonaws.com/serviceaccount/token
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: keelson-mirror
spec:
  # The second copies nothing until the first is a second late.
  replicas: 2
  selector:
    matchLabels: {app: keelson, role: mirror}
  template:
    metadata:
      labels: {app: keelson, role: mirror}
    spec:
      serviceAccountName: keelson-mirror
      # Service links would add KEELSON_* variables of their own.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: keelson
          image: registry.example.com/keelson:latest
          args: [mirror]
          env:
            - {name: KEELSON_BUCKET, value: "s3://example-bucket/keelson"}
            - {name: KEELSON_PROFILE, value: primary}
            - {name: KEELSON_TO, value: "s3://example-standby/keelson"}
            - {name: KEELSON_LOG_FORMAT, value: json}
            - {name: AWS_REGION, value: eu-west-1}
            - {name: AWS_CONFIG_FILE, value: /etc/aws/config}
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          volumeMounts:
            - {name: aws, mountPath: /etc/aws, readOnly: true}
            - {name: tmp, mountPath: /tmp}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        - name: aws
          configMap: {name: keelson-mirror}
        - name: tmp
          emptyDir: {}
