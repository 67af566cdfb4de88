description: The steady load against a catalog that serves one commit call at a time.
store: {mode: serialized}
