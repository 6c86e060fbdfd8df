# For `redocly lint` in scripts/lint.sh. The strict rule set makes each warning an error.
extends: [recommended-strict]
telemetry: "off"
