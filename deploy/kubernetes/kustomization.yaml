# Set the image and the bucket here, create the three secrets (see docs/operating/deploy.md), and then:
#   kubectl apply -k deploy/kubernetes
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: keelson
resources: [writers.yaml, readers.yaml, compactors.yaml]
images:
  - name: keelson
    newName: registry.example.com/keelson
    newTag: latest
configMapGenerator:
  - name: keelson
    literals:
      - KEELSON_BUCKET=s3://example-bucket/keelson
      - KEELSON_EXPECT_WRITERS=5
      - KEELSON_LOG_FORMAT=json
      - AWS_REGION=eu-north-1
patches:
  - path: node.patch.yaml
    target: {kind: StatefulSet|Deployment}
