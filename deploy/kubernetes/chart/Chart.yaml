apiVersion: v2
name: fleetbrain
description: The brains of one zone of a fleetbrain cluster
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.28.0-0"  # For the first ordinal and the index label of a StatefulSet.
