-- The checksums cover the columns that job upgrades have added to reject_chunks.
CREATE OR REPLACE FUNCTION set_reject_checksums() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  new.checksums := ${reject.checksums};
  RETURN new;
END $$;
