# A store that is told to stop doesn't check the other two (H46, K77)

Publishing then stops, if another is down. Nothing is lost. Found by a review of the documents.

**No fix exists.** The store gets the same signal, and sees the same dead peer, when the operator has made a mistake and when the whole cluster or its own machine is being shut down.
In the second case it must stop, and whoever sent the signal kills it anyway after a deadline. `weightrelay wait` is the check, and each procedure has it.
