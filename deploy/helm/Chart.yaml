apiVersion: v2
name: concordance-hub
description: One hub of a Concordance consortium. Install a release for each hub.
version: 0.1.0
