# The programs that tests with the tag "external" need. Install them with:
#   micromamba create -y -p .tools/env -f .ci/environment.yml
channels:
  - conda-forge
dependencies:
  - python=3.12
  - pyiceberg=0.11.1
  - pyarrow
  - minio-server
  - mypy
  - ruff
