# The programs that tests with the tag "external" need. Install them with:
#   micromamba create -y -p "$PWD/.tools/env" -f .ci/environment.yml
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
