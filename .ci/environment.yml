# The conda-forge programs that .ci/install puts into .tools/env, for the linters and the tests with the tag "external".
channels:
  - conda-forge
dependencies:
  - python=3.13
  - pyiceberg=0.11.1
  - pyarrow
  - pyspark=4.1
  - minio-server
  - sqlalchemy
  - grpcio
  - protobuf
  - libprotobuf
  - pytest
  - pytest-xdist
  - mypy
  - ruff
  - biome=2.4
  - kubernetes-helm
  - pyyaml
