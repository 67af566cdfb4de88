description: One job of 400 writers at 33,000 events/s, with no fault.
