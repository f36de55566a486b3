apiVersion: v2
name: roost
description: Readers and writers of Roost, which answers exact set queries from an S3-compatible store
type: application
version: 0.7.0
appVersion: 0.7.0
