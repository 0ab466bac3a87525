# A data source for the cluster of `keelson dev`. Copy this file into Grafana's provisioning/datasources.
# docs/operating/dashboards.md says what to add for a cluster that has credentials.
apiVersion: 1
datasources:
  - name: Keelson
    uid: keelson
    type: influxdb
    access: proxy
    # The first reader. In production, name the load balancer in front of the readers.
    url: http://127.0.0.1:7404
    jsonData:
      dbName: keelson
      httpMode: POST
      # The window of the narrowest rollup. Each step that Grafana picks is then made of whole windows.
      timeInterval: 1m
      # A panel shows an error when its reader is further behind than this.
      httpHeaderName1: Keelson-Max-Staleness
      # Where the raw points have expired, a step that the remaining windows do not divide is widened and not refused.
      httpHeaderName2: Keelson-Nearest
    secureJsonData:
      httpHeaderValue1: 30s
      httpHeaderValue2: "true"
