# For Grafana's provisioning/datasources. Set VOUCH_READ_TOKEN to the contents of certs/read/token, and
# VOUCH_CA to those of ca.crt. Any server will do; a load balancer should check /-/ready.
apiVersion: 1
datasources:
  - name: Vouch
    uid: vouch
    type: prometheus
    access: proxy
    url: https://vouch.example.com:9090
    isDefault: true
    basicAuth: true
    basicAuthUser: grafana
    jsonData:
      httpMethod: POST
      timeInterval: 15s # Steps that are multiples of it can be answered from summaries.
      tlsAuthWithCACert: true
      manageAlerts: false
      incrementalQuerying: false # Grafana's cache would hide late samples and withheld groups.
    secureJsonData:
      basicAuthPassword: $VOUCH_READ_TOKEN
      tlsCACert: $VOUCH_CA
