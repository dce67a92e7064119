apiVersion: v2
name: tallystream
description: A Tallystream cluster, with one pod for each host of its cluster.conf
type: application
version: 0.5.0
appVersion: 0.5.0
