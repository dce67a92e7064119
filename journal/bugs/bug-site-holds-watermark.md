# A site's credential could hold every site's watermark

A model-run review suspected it. `PUT /v1/time/sources/ID` answered 200 to a site, because it required only the right to send records. It now requires a gateway's credential, which a Kafka source has.

`SecurityIT.onlyAGatewayReportsASourceBacklog` shows it.
