"""The relay is the only role that uses a region's link. It downloads pieces and reads the head."""
