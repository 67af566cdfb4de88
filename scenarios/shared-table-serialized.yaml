extends: shared-table
description: Sixty jobs on one table, whose catalog serves one commit call at a time.
store: {mode: serialized}
