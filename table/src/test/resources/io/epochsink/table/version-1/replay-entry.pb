$ca0e7e0a-cfa9-48a4-9cec-bbbeb3dd17db(:*$43d181bf-21a1-4b22-9f11-172ae9886210 dB
	parcels-0