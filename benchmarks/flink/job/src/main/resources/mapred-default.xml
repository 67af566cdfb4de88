<?xml version="1.0"?>
<!-- Hides the defaults of Hadoop, which Iceberg would otherwise parse once for every Parquet file. -->
<configuration/>
