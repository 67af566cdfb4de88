<?xml version="1.0" encoding="UTF-8"?>
<!-- Hides Hadoop's defaults, which Parquet's reader would parse again for every file and does not need. -->
<configuration/>
